meshtime_program(meshtime-http mt_monitor mt_provision)
