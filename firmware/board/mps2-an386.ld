/* QEMU's mps2-an386. It has no flash: CODE and STORE stand in for that. */
MEMORY {
  CODE (rx) : ORIGIN = 0x00000000, LENGTH = 4M
  RAM (rw) : ORIGIN = 0x20000000, LENGTH = 4M
  STORE (rw) : ORIGIN = 0x21000000, LENGTH = 16M
}

SECTIONS {
  .text : {
    LONG(stack_top)
    KEEP(*(.vectors))
    *(.text*) *(.rodata*)
    . = ALIGN(4);
    __init_array_start = .;
    KEEP(*(SORT(.init_array*)))
    __init_array_end = .;
  } > CODE
  .ARM.exidx : { *(.ARM.exidx*) } > CODE
  .data : ALIGN(8) { data_start = .; *(.data*) data_end = .; } > RAM AT > CODE
  data_image = LOADADDR(.data);
  .tbss : ALIGN(8) { *(.tbss*) } > RAM
  .bss : {
    . = ALIGN(8);
    thread_block = .;
    . += 8 + SIZEOF(.tbss);
    *(.bss*) *(COMMON)
    . = ALIGN(8);
    end = .;
  } > RAM
}

stack_top = ORIGIN(RAM) + LENGTH(RAM);
stack_limit = stack_top - 64K;
store_start = ORIGIN(STORE);
store_end = ORIGIN(STORE) + LENGTH(STORE);
