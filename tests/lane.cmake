# Read by CTest, not by CMake: the build's tests, with the longest first. Each lane of scripts/test includes it.
subdirs(../..)

file(STRINGS ${CMAKE_CURRENT_LIST_DIR}/seconds.txt recorded)
foreach(line IN LISTS recorded)
  string(REPLACE " " ";" line ${line})
  list(POP_FRONT line name seconds)
  set_tests_properties(${name} PROPERTIES COST ${seconds})
endforeach()

# The timed tests sync as much as all the others together. They go first, and leave no place free until some have ended.
file(STRINGS ${CMAKE_CURRENT_LIST_DIR}/timed.txt timed)
set_tests_properties(${timed} PROPERTIES PROCESSORS 6 COST 10000)
