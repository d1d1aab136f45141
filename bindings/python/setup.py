from setuptools import Extension, setup

native = Extension("spanclock._native", ["native.c"], libraries=["spanclock"], py_limited_api=True)
setup(ext_modules=[native], options={"bdist_wheel": {"py_limited_api": "cp39"}})
