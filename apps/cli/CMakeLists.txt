meshtime_program(meshtime
  CLI11::CLI11
  nlohmann_json::nlohmann_json
  mt_base
  mt_client
  mt_inquiry
  mt_mirror
  mt_monitor
  mt_provision
  mt_record
  mt_stream
  mt_timekeeper
  mt_utc
)
target_compile_definitions(meshtime PRIVATE MESHTIME_VERSION="${PROJECT_VERSION}")

# `meshtime bundle` writes these out.
meshtime_embed(meshtime kBundleCover ${CMAKE_CURRENT_SOURCE_DIR}/bundle_cover.html)
file(GLOB verifier CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/verifier/*.py)
string(ASCII 12 form_feed)
foreach(path IN LISTS verifier)
  get_filename_component(name ${path} NAME)
  file(CONFIGURE OUTPUT ${name}.name CONTENT "${form_feed}${name}\n")
  list(APPEND named_files ${CMAKE_CURRENT_BINARY_DIR}/${name}.name ${path})
endforeach()
meshtime_embed(meshtime kVerifierFiles ${named_files})
