find_package(nlohmann_json REQUIRED GLOBAL)
find_package(PkgConfig REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
pkg_check_modules(toml REQUIRED IMPORTED_TARGET GLOBAL tomlplusplus)

add_layer(io canopy_model Threads::Threads OpenSSL::SSL nlohmann_json::nlohmann_json
          PkgConfig::httplib PkgConfig::toml)
