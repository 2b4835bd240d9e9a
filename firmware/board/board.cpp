#include "firmware/board/board.h"

#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <string_view>

#include "common/base/error.h"

// From the linker script and from newlib.
extern "C" {
extern std::uint8_t data_image[], data_start[], data_end[], end[], stack_limit[], stack_top[];
extern std::uint8_t store_start[], store_end[];
void __libc_init_array();
void initialise_monitor_handles();
}

namespace meshtime::board {
namespace {

constexpr std::uintptr_t kCoprocessorAccess = 0xE000ED88;
/// The first CMSDK timer, which counts down at 25 MHz.
constexpr std::uintptr_t kTimerControl = 0x40000000, kTimerValue = 0x40000004, kTimerReload = 0x40000008;
constexpr std::uint8_t kUnusedStack = 0xA5;

std::uint8_t* heap_top = end;
std::uint8_t* highest_heap_top = end;

volatile std::uint32_t& port(std::uintptr_t address) {
  return *reinterpret_cast<volatile std::uint32_t*>(address);
}

void complain(std::string_view text) { (void)write(STDERR_FILENO, text.data(), text.size()); }

void fault() { ensure(false, "the processor does not fault"); }

}  // namespace

std::span<std::uint8_t> store() { return {store_start, store_end}; }

std::uint32_t instructions() { return ~port(kTimerValue) * 40; }

Memory peak_memory() {
  const auto* deepest =
      std::find_if(+stack_limit, +stack_top, [](auto byte) { return byte != kUnusedStack; });
  return {static_cast<std::size_t>(end - data_start), static_cast<std::size_t>(highest_heap_top - end),
          static_cast<std::size_t>(stack_top - deepest)};
}

std::size_t heap_in_use() { return mallinfo().uordblks; }

extern "C" {

[[noreturn]] void reset() {
  port(kCoprocessorAccess) = 0xFU << 20U;
  asm volatile("dsb\n isb" ::: "memory");
  std::fill(std::copy_n(data_image, data_end - data_start, data_start), +end, 0);
  std::fill(+stack_limit, stack_top - 1024, kUnusedStack);
  port(kTimerReload) = ~0U;
  port(kTimerControl) = 1;
  initialise_monitor_handles();
  __libc_init_array();
  int (*volatile program)() = run;  // Not inlined, so that its stack lies below what was painted.
  _exit(program());
}

[[gnu::used]] void* _sbrk(std::ptrdiff_t more) {
  if (more > stack_limit - heap_top) return reinterpret_cast<void*>(-1);
  heap_top += more;
  highest_heap_top = std::max(highest_heap_top, heap_top);
  return heap_top - more;
}

/// There is one thread. The caller expects every register but r0 to be kept.
[[gnu::used, gnu::naked]] void __aeabi_read_tp() {
  asm("movw r0, #:lower16:thread_block\n movt r0, #:upper16:thread_block\n bx lr");
}

/// The core prints only a broken invariant, as one `%s`. Newlib's own would bring in all its streams.
[[gnu::used]] int fprintf(FILE* /*stream*/, const char* format, ...) {
  std::va_list arguments;
  va_start(arguments, format);
  const std::string_view text = format;
  const std::size_t gap = text.find("%s");
  complain(text.substr(0, gap));
  if (gap != std::string_view::npos) {
    complain(va_arg(arguments, const char*));
    complain(format + gap + 2);
  }
  va_end(arguments);
  return 0;
}

/// Only the C++ library's comparison of types names this. Newlib's own is unrolled to 700 bytes.
[[gnu::used]] int strcmp(const char* one, const char* other) { return std::string_view(one).compare(other); }

/// The C++ library calls this when it has no memory, or would have thrown.
[[gnu::used]] void abort() {
  complain("aborted\n");
  _exit(3);
}

[[gnu::used]] void _init() {}
[[gnu::used]] void* __dso_handle = nullptr;

// libsodium's own would look for faster processors and for random bytes, and the core needs neither.
int sodium_init() { return 0; }
[[gnu::used]] void sodium_misuse() { std::abort(); }
}

/// Reset, the non-maskable interrupt, and the hard fault that every other fault becomes.
[[gnu::section(".vectors"), gnu::used]] constexpr std::array<void (*)(), 3> kVectors{reset, fault, fault};

}  // namespace meshtime::board
