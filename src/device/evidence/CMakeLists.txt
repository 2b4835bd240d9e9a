meshtime_library(evidence mt_bounds)
file(GLOB version_1 CONFIGURE_DEPENDS v1/*.cpp)
target_sources(mt_evidence PRIVATE ${version_1})
