meshtime_program(meshtime-lab
  CLI11::CLI11
  mt_describe
  mt_run
  mt_sim
)
if(NOT EXISTS ${PROJECT_SOURCE_DIR}/src/keeper/CMakeLists.txt)
  set_source_files_properties(sim_command.cpp run_command.cpp PROPERTIES HEADER_FILE_ONLY ON)
  set_source_files_properties(main.cpp PROPERTIES COMPILE_DEFINITIONS MESHTIME_NO_KEEPER)
endif()
