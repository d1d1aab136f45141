"""Links the library that is installed. If there is none, builds one into the extension."""

import os
import subprocess
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

REPOSITORY = Path(__file__).resolve().parent.parent.parent


class Build(build_ext):  # type: ignore[misc]
    def get_ext_filename(self, fullname: str) -> str:
        # Python 3.15 would add the platform, and older ones don't look for such a name.
        return os.path.join(*fullname.split(".")) + ".abi3.so"

    def build_extension(self, ext: Extension) -> None:
        folder = Path(self.build_temp).resolve()
        folder.mkdir(parents=True, exist_ok=True)
        probe = [*self.compiler.linker_so, "-lspanclock", "-o", folder / "probe"]
        if subprocess.run(probe, stderr=subprocess.DEVNULL).returncode != 0:
            subprocess.run([REPOSITORY / "packaging/build_library", folder], check=True)
            ext.include_dirs.append(os.fspath(REPOSITORY / "include"))
            ext.library_dirs.append(os.fspath(folder / "whole"))
        self.force = True  # setuptools would go by the date of native.c, and keep an old library
        super().build_extension(ext)


native = Extension("spanclock._native", ["native.c"], libraries=["spanclock"], py_limited_api=True,
                   extra_link_args=["-Wl,--exclude-libs,ALL,--gc-sections,-z,nodelete"])
setup(ext_modules=[native], cmdclass={"build_ext": Build},
      options={"bdist_wheel": {"py_limited_api": "cp39"}})
