"""Runs _batch.c."""

from pathlib import Path

from rig import BUILD, SOURCE, must


def stamp_in_c(device: Path, threads: int, each: int, *prefix: str) -> tuple[int, int]:
    """How many stamps the library says were issued, and how many are in doubt."""
    program, library = device.parent / "batch", BUILD / "lib"
    must("cc", Path(__file__).with_suffix(".c"), "-pthread", f"-I{SOURCE}/include", f"-L{library}",
         f"-Wl,-rpath,{library}", "-lmeshtime", "-o", program)
    issued, in_doubt = map(int, must(*prefix, program, device, threads, each).split())
    return issued, in_doubt
