# A wheel that Python 3.12 built aborted older Pythons

Found by the tester of the library and its packages, a model. After some 4,400 calls they deallocated `None`.

**Cause.** From 3.12's headers on, `Py_RETURN_NONE` takes no reference, whatever `Py_LIMITED_API` says.

**Fix.** The module takes the reference by a call. A try with Python 3.15 then showed a second form: it adds the platform
to the extension's file name, so that older ones don't find it. `setup.py` now sets that name.

**Cost.** None.

**Test.** `tests/cases/library/wheel_from_python_3_12_aborts_older_ones.py`, which runs that wheel on 3.9, 3.11 and
3.12.
