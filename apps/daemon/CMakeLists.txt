meshtime_program(meshtimed mt_host CLI11::CLI11)
target_compile_definitions(meshtimed PRIVATE MESHTIME_VERSION="${PROJECT_VERSION}")
add_dependencies(meshtimed meshtime-http meshtime-outlet)
