meshtime_program(meshtime-tape mt_sim)
target_sources(meshtime-tape PRIVATE ../replay/tape.cpp)
