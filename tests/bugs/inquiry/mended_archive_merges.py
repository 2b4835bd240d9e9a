"""A gateway has mended a bad page of its archive, and the mine has filled it again. A merge of it is SOUND."""

from pathlib import Path

from rig import BUILD, Mine, archived, require, run, until


def case(folder: Path) -> None:
    mine, merged = Mine(folder, 5, gateways=[0]), folder / "all"
    archive = mine.archives[0]
    mine.settle()
    for number in range(20):
        mine.stamp(3, f"event {number}")
    until(lambda: len(archived(archive)) == 20, "the upload")
    mine.stop(0)
    with max(archive.glob("segments/*.open")).open("r+b") as volume:
        volume.seek(volume.read().index(b"event 7") // 4096 * 4096)
        volume.write(bytes(512))
    mine.start(0)
    until((archive / "damaged").exists, "the gateway to notice")
    until(lambda: run(BUILD / "bin/meshtime", "audit", archive).returncode == 0 and len(archived(archive)) == 20,
          "a sound archive")
    run(BUILD / "bin/meshtime", "collect", merged, archive, *mine.devices, "--key", mine.collector)
    done = run(BUILD / "bin/meshtime", "audit", merged)
    require(done.returncode == 0, f"every device was read in full, and nothing is missing:\n{done.stdout}")
