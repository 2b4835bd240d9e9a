# meshtime_embed(TARGET SYMBOL file...): defines `extern const char* const meshtime::SYMBOL`, the files' text.
function(meshtime_embed target symbol)
  set(text "")
  foreach(name IN LISTS ARGN)
    file(READ ${name} part)
    string(APPEND text "${part}")
  endforeach()
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${ARGN})
  file(CONFIGURE OUTPUT ${symbol}.cpp @ONLY CONTENT
       "namespace meshtime {\nextern const char* const @symbol@ = R\"embedded(@text@)embedded\";\n}\n")
  target_sources(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/${symbol}.cpp)
endfunction()
