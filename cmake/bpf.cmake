# Compiles the BPF program `source`, and gives `target` the object's bytes as an array initializer
# in the header NAME.bpf.inc. `source` may include the headers of its directory.
function(capfs_embed_bpf_program target source)
  cmake_path(GET source STEM LAST_ONLY name)
  cmake_path(GET source PARENT_PATH directory)
  file(GLOB headers CONFIGURE_DEPENDS ${directory}/*.h)
  set(stem ${CAPFS_GENERATED_DIRECTORY}/${name})
  add_custom_command(
    OUTPUT ${stem}.inc
    BYPRODUCTS ${stem}.o
    COMMAND ${CMAKE_CXX_COMPILER} -x c -target bpf -mcpu=v3 -O2 -g -Wall -Werror -I src
            -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE} -fdebug-compilation-dir=.
            -c ${source} -o ${stem}.o
    COMMAND od -A n -v -t u1 ${stem}.o | sed -E "s/[0-9]+/&,/g" > ${stem}.inc
    DEPENDS ${source} ${headers}
    WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
    VERBATIM)
  target_sources(${target} PRIVATE ${stem}.inc)
endfunction()
