# The device core for a Cortex-M4, and an image that replays a tape on it. scripts/firmware builds this.
cmake_minimum_required(VERSION 3.25)
set(CMAKE_SYSTEM_NAME Generic)
set(CMAKE_C_COMPILER arm-none-eabi-gcc)
set(CMAKE_CXX_COMPILER arm-none-eabi-g++)
set(CMAKE_TRY_COMPILE_TARGET_TYPE STATIC_LIBRARY)
project(meshtime_firmware LANGUAGES C CXX)

set(SOURCES "" CACHE PATH "Holds the sources of libsodium and libcbor, in folders of those names")
set(root ${PROJECT_SOURCE_DIR}/..)
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_EXTENSIONS OFF)
set(processor -mcpu=cortex-m4 -mthumb -mfloat-abi=hard -mfpu=fpv4-sp-d16 -Os)
add_compile_options(${processor} -g1 -ffunction-sections -fdata-sections -DNDEBUG)
add_link_options(${processor})

set(sodium ${SOURCES}/libsodium/src/libsodium)
configure_file(${sodium}/../../builds/msvc/version.h include/sodium/version.h COPYONLY)
set(files
    crypto_core/ed25519/ref10/ed25519_ref10.c crypto_hash/sha256/cp/hash_sha256_cp.c
    crypto_hash/sha512/cp/hash_sha512_cp.c crypto_scalarmult/crypto_scalarmult.c
    crypto_scalarmult/curve25519/ref10/x25519_ref10.c crypto_scalarmult/curve25519/scalarmult_curve25519.c
    crypto_shorthash/siphash24/ref/shorthash_siphash24_ref.c crypto_sign/crypto_sign.c
    crypto_sign/ed25519/ref10/keypair.c crypto_sign/ed25519/ref10/open.c crypto_sign/ed25519/ref10/sign.c
    crypto_sign/ed25519/sign_ed25519.c crypto_verify/sodium/verify.c sodium/codecs.c sodium/utils.c)
list(TRANSFORM files PREPEND ${sodium}/)
add_library(sodium OBJECT ${files})
# The link drops what the core never uses. It must not see into wiping, or into comparing in constant time.
list(FILTER files EXCLUDE REGEX "/(utils|verify)\\.c$")
set_source_files_properties(${files} PROPERTIES COMPILE_OPTIONS -flto)
target_compile_definitions(sodium PRIVATE CONFIGURED NATIVE_LITTLE_ENDIAN HAVE_INLINE_ASM)
target_include_directories(sodium SYSTEM PUBLIC
  ${sodium}/include ${sodium}/include/sodium ${PROJECT_BINARY_DIR}/include ${PROJECT_BINARY_DIR}/include/sodium)

# The core uses only the encoders of libcbor.
set(cbor ${SOURCES}/libcbor/src)
foreach(part MAJOR MINOR PATCH)
  set(CBOR_VERSION_${part} 0)
endforeach()
set(CBOR_RESTRICT_SPECIFIER __restrict)
configure_file(${cbor}/cbor/configuration.h.in include/cbor/configuration.h)
add_library(cbor OBJECT ${cbor}/cbor/encoding.c ${cbor}/cbor/internal/encoders.c)
include(GenerateExportHeader)
generate_export_header(cbor EXPORT_FILE_NAME include/cbor/cbor_export.h)
target_include_directories(cbor SYSTEM PUBLIC ${cbor} ${PROJECT_BINARY_DIR}/include)

# What lies in host/ and v1/ is for hosts.
file(GLOB files CONFIGURE_DEPENDS ${root}/src/device/*/*.cpp ${root}/src/device/*/*/*.cpp ${root}/src/common/base/*.cpp)
list(FILTER files EXCLUDE REGEX "_test\\.cpp$|/(host|v1)/[^/]*$")
file(READ ${root}/CMakeLists.txt top)
string(REGEX MATCH "project\\(meshtime VERSION ([0-9]+).([0-9]+).([0-9]+)" top "${top}")
add_library(core OBJECT ${files} ${root}/src/common/crypto/crypto.cpp)
target_compile_definitions(core PRIVATE "MESHTIME_VERSION_NUMBERS=${CMAKE_MATCH_1},${CMAKE_MATCH_2},${CMAKE_MATCH_3}")
# Fused sums would round differently from a host's. Without strict aliasing more functions are shared.
# With ipa-modref, GCC 12.2 makes wrong code: it drops the result in `seal_at().due(now)`.
target_compile_options(core PUBLIC -fno-exceptions -fno-rtti -fno-threadsafe-statics -flto -Wno-psabi -Wno-narrowing
                       -ffp-contract=off -fno-strict-aliasing -fno-ipa-modref)
# Each of these makes the image smaller than -Os alone does.
target_compile_options(core PUBLIC -fno-sized-deallocation -fno-tree-loop-optimize -fno-ivopts -fno-move-loop-invariants
                       --param=sra-max-scalarization-size-Osize=64 --param=uninlined-function-insns=0
                       -fno-schedule-insns2 -fno-caller-saves -fno-jump-tables -fno-tree-pre -fno-forward-propagate)
# And so do these together.
target_compile_options(core PUBLIC -fno-expensive-optimizations -fno-optimize-sibling-calls -fno-reorder-blocks
                       -fno-tree-ter -fno-code-hoisting -fno-math-errno -fmerge-all-constants
                       --param=large-stack-frame-growth=10000 --param=large-function-growth=1000)
target_precompile_headers(core PRIVATE <algorithm> <deque> <functional> <list> <map> <memory> <optional> <set> <span>
                          <string> <variant> <vector>)
target_include_directories(core PUBLIC ${root}/src)
target_link_libraries(core PUBLIC sodium cbor)

add_executable(replay.elf board/board.cpp replay/main.cpp replay/tape.cpp)
target_include_directories(replay.elf PRIVATE ${root})
target_compile_options(replay.elf PRIVATE -Wall -Wextra -Wno-missing-field-initializers -Werror)
# The small C++ library has no exceptions, but the small C library's malloc and memcpy are slow.
target_link_libraries(replay.elf PRIVATE core sodium cbor -Wl,--start-group stdc++_nano m c rdimon gcc -Wl,--end-group)
target_link_options(replay.elf PRIVATE -nostdlib -flto -flto-partition=one -Wno-psabi -T${PROJECT_SOURCE_DIR}/board/mps2-an386.ld
                    -Wl,--gc-sections -Wl,--defsym=fiprintf=fprintf -Wl,-Map=replay.map)
# LLD folds equal functions that GCC leaves. It takes no GCC plugin, and Debian keeps it outside GCC's own folders.
find_program(LLD ld.lld REQUIRED)
file(CREATE_LINK ${LLD} ${PROJECT_BINARY_DIR}/ld.lld SYMBOLIC)
target_link_options(replay.elf PRIVATE -B${PROJECT_BINARY_DIR} -fuse-ld=lld -fno-use-linker-plugin -fwhole-program
                    -ffunction-sections -Wl,--icf=all,-O2)
set_target_properties(replay.elf PROPERTIES LINK_DEPENDS ${PROJECT_SOURCE_DIR}/board/mps2-an386.ld)
