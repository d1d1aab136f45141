# A second Python interpreter broke the first

Found by a tester of public reports and outside specifications, a model. After a second import in the same process,
`except spanclock.Refused` missed in the first interpreter, and `str(id)` raised `TypeError`.

The C module kept its classes in statics. They are now the module's state, of which each interpreter has its own.

The case `python_two_interpreters` shows it.
