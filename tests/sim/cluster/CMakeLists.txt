file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(capfs_sim_cluster STATIC ${sources})
capfs_group_sources(capfs_sim_cluster)
target_link_libraries(capfs_sim_cluster PUBLIC capfs_client capfs_data capfs_metadata
                      capfs_sim_store)
