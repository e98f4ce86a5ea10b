// Prints where the time slices of machine version 5 end. `slices_recording` was written with `check --record`, and
// `slices` was built as the included file describes.
#include "../machine_4/slices.c"
