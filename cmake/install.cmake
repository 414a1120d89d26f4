# The tree of `cmake --install`, and the Debian package of it.
include(GNUInstallDirs)

install(TARGETS capfs)
install(PROGRAMS packaging/mount.capfs TYPE SBIN)
# umount(8) looks for the helper of the type in the mount table, if the mount has an entry in utab.
foreach(type fuse fuseblk)
  file(CREATE_LINK mount.capfs ${CMAKE_BINARY_DIR}/umount.${type}.capfs SYMBOLIC)
  install(FILES ${CMAKE_BINARY_DIR}/umount.${type}.capfs TYPE SBIN)
endforeach()

foreach(role metadata data)
  set(unit_file ${CMAKE_BINARY_DIR}/systemd/capfs-${role}@.service)
  configure_file(packaging/systemd/server.service.in ${unit_file} @ONLY)
  install(FILES ${unit_file} DESTINATION lib/systemd/system)
endforeach()
install(FILES packaging/systemd/capfs-expire@.service packaging/systemd/capfs-expire@.timer
              packaging/systemd/capfs-servers.target packaging/systemd/capfs.slice
        DESTINATION lib/systemd/system)
install(FILES packaging/systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME capfs.conf)

install(DIRECTORY packaging/monitoring DESTINATION ${CMAKE_INSTALL_DATADIR}/capfs)

install(FILES packaging/completion.bash RENAME capfs
        DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
install(FILES packaging/mount.capfs.8 DESTINATION ${CMAKE_INSTALL_MANDIR}/man8)
install(CODE "execute_process(COMMAND_ERROR_IS_FATAL ANY
  COMMAND \"${PROJECT_SOURCE_DIR}/packaging/generate-manual.sh\" \"$<TARGET_FILE:capfs>\"
          \"\$ENV{DESTDIR}\${CMAKE_INSTALL_PREFIX}/${CMAKE_INSTALL_MANDIR}/man1\")")
install(FILES README.md CHANGELOG.md TYPE DOC)
install(FILES LICENSE TYPE DOC RENAME copyright)
install(DIRECTORY docs journal TYPE DOC)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "capfs maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "shared network file system with coherent client caches")
set(CPACK_PACKAGE_DESCRIPTION "The servers, the FUSE client and the administration commands.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "e2fsprogs, fuse3, mount, passwd")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/debian/postinst)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
