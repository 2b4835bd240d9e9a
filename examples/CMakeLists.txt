# These use only the installed interface.
add_executable(example_now now.c)
add_executable(example_triggers triggers.cpp)
add_executable(example_blast blast.cpp)
add_executable(example_digitizer digitizer.cpp)
foreach(example example_now example_triggers example_blast example_digitizer)
  target_link_libraries(${example} PRIVATE meshtime::meshtime meshtime_warnings)
endforeach()

add_executable(example_bare_device bare_device.cpp)
meshtime_configure(example_bare_device PRIVATE)
target_link_libraries(example_bare_device PRIVATE mt_node)
