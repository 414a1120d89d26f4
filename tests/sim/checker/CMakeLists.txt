file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(capfs_sim_checker STATIC ${sources})
target_include_directories(capfs_sim_checker PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(capfs_sim_checker PUBLIC capfs_protocol)
