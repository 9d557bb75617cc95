find_package(PkgConfig REQUIRED)
pkg_check_modules(FUSE REQUIRED IMPORTED_TARGET GLOBAL fuse3>=3.14)

add_layer(fuse canopy_client canopy_namespace PkgConfig::FUSE)
target_compile_definitions(canopy_fuse PRIVATE FUSE_USE_VERSION=312)
