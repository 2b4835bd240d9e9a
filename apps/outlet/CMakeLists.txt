meshtime_program(meshtime-outlet mt_mirror)
