// What the replay needs of QEMU's mps2-an386. Files and text go to the host, by semihosting.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace meshtime::board {

/// The program. Its result is QEMU's exit code.
int run();

/// Memory that stands in for flash, and is not counted as RAM.
std::span<std::uint8_t> store();

/// It wraps, and moves in steps of 40. It counts instructions only under QEMU's `-icount shift=0`.
std::uint32_t instructions();

/// The most that has been used so far, in bytes.
struct Memory {
  std::size_t statics = 0;
  std::size_t heap = 0;  ///< With the allocator's overhead and the holes between blocks.
  std::size_t stack = 0;
};
Memory peak_memory();
/// The bytes of the heap that are in use now.
std::size_t heap_in_use();

}  // namespace meshtime::board
