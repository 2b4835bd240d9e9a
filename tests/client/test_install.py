"""The installed library, found as other projects would find it."""

import shutil
import sys
from pathlib import Path

from mine import BUILD, SOURCE, FolderTest, must, run

PROJECT = """cmake_minimum_required(VERSION 3.16)
project(user CXX)
set(CMAKE_CXX_STANDARD 17)
find_package(meshtime 0.1 REQUIRED)
add_executable(triggers {source})
target_link_libraries(triggers meshtime::meshtime)
"""


class InstallTest(FolderTest):
    prefix: Path
    library: Path

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        must("cmake", "--install", BUILD, "--component", "library", "--prefix", cls.folder / "first")
        cls.prefix = (cls.folder / "first").rename(cls.folder / "moved")
        cls.library = next(cls.prefix.rglob("libmeshtime.so"))

    def test_it_exports_only_the_c_interface(self) -> None:
        header = (self.prefix / "include/meshtime/meshtime.h").read_text()
        symbols = [line.split()[2] for line in must("nm", "-D", "--defined-only", self.library).splitlines()]
        functions = [symbol.split("@")[0] for symbol in symbols if symbol != "MESHTIME_0"]
        self.assertIn("meshtime_now", functions)
        self.assertEqual([name for name in functions if f" {name}(" not in header], [])

    def test_pkg_config(self) -> None:
        flags = must("pkg-config", "--cflags", "--libs", self.library.parent / "pkgconfig/meshtime.pc").split()
        must("cc", "-std=c99", "-Wall", "-Wextra", "-pedantic", "-Werror", SOURCE / "examples/now.c", *flags,
             f"-Wl,-rpath,{self.library.parent}", "-o", self.folder / "now")
        self.assertIn("not running", run(self.folder / "now", self.folder).stdout)

    def test_ignoring_the_status_does_not_compile_cleanly(self) -> None:
        source = self.write("careless.c", "#include <meshtime/meshtime.h>\n"
                            "void f(meshtime_answer* a, meshtime_interval* i) { meshtime_mine_interval(a, i); }")
        done = run("cc", "-c", "-Werror", "-I", self.prefix / "include", source, "-o", self.folder / "careless.o")
        self.assertIn("unused-result", done.stderr)

    def test_find_package(self) -> None:
        self.write("CMakeLists.txt", PROJECT.format(source=SOURCE / "examples/triggers.cpp"))
        must("cmake", "-S", self.folder, "-B", self.folder / "build", f"-DCMAKE_PREFIX_PATH={self.prefix}")
        must("cmake", "--build", self.folder / "build")
        self.assertIn("no daemon", run(self.folder / "build/triggers", self.folder).stderr)

    def test_inside_another_project_only_the_library_is_built(self) -> None:
        (self.folder / "outer").mkdir()
        project = PROJECT.replace("find_package(meshtime 0.1 REQUIRED)", f'add_subdirectory("{SOURCE}" meshtime)')
        self.write("outer/CMakeLists.txt", project.format(source=SOURCE / "examples/triggers.cpp"))
        build = self.folder / "outer/build"
        must("cmake", "-S", self.folder / "outer", "-B", build, "-G", "Ninja")
        commands = must("ninja", "-C", build, "-t", "commands")
        self.assertEqual([word for word in ("libmeshtime.so", "_test", "meshtimed") if word in commands],
                         ["libmeshtime.so"])
        self.assertIn("CMAKE_BUILD_TYPE:STRING=\n", (build / "CMakeCache.txt").read_text())
        self.assertFalse((build / "CPackConfig.cmake").exists())

    def test_python_finds_the_library_beside_it(self) -> None:
        done = run("env", "-u", "MESHTIME_LIBRARY", f"PYTHONPATH={self.prefix}/lib/python3/dist-packages",
                   sys.executable, SOURCE / "examples/now.py", self.folder)
        self.assertIn("not running", done.stderr)

    def test_pip(self) -> None:
        source = shutil.copytree(SOURCE / "python", self.folder / "source")
        must("/usr/bin/python3", "-m", "pip", "install", "--no-index", "--no-build-isolation",
             "--target", self.folder / "site", source)
        done = run("env", f"PYTHONPATH={self.folder}/site", sys.executable, SOURCE / "examples/now.py", self.folder)
        self.assertIn("not running", done.stderr)
        self.assertTrue((self.folder / "site/meshtime/py.typed").exists())
