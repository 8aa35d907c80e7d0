"""Compiles a program against the installed C++ client."""

import argparse
import subprocess
from pathlib import Path

from harness import Case


def compile_program(case: Case, source: str) -> Path:
    """Uses the installation of the argument `--prefix DIRECTORY`, or else installs the build."""
    parser = argparse.ArgumentParser()
    parser.add_argument("--prefix")
    if not (prefix := parser.parse_args(case.arguments).prefix):
        prefix = case.root / "install"
        subprocess.run(["cmake", "--install", case.build, "--prefix", prefix], check=True, capture_output=True)
    program = case.root / "program"
    library_options = [f"-I{prefix}/include", f"-L{prefix}/lib", "-lfirmdb", f"-Wl,-rpath,{prefix}/lib"]
    command = ["g++", "-std=c++20", "-x", "c++", "-", *library_options, "-o", str(program)]
    subprocess.run(command, input=source, text=True, check=True)
    return program
