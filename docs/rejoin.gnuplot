# Draws rejoin.svg from the tables in scale.md: cd docs && gnuplot rejoin.gnuplot
$measured <<END
200000 3.6
1800000 13
END
$hours <<END
23000000 34.9 "Zipf keys"
24500000 60.9 "uniform keys"
END
$targets <<END
180000 1.2
1800000 3
43000000 25
END
start_seconds = 0.7
bytes_per_change = 44
link_bytes_per_second = 125e6

set terminal svg size 720,420 font "sans-serif,14" background "white"
set output "rejoin.svg"
set logscale xy
set xlabel "Changes behind"
set ylabel "Seconds to rejoin"
set xtics ("10,000" 1e4, "100,000" 1e5, "1M" 1e6, "10M" 1e7, "100M" 1e8) nomirror
set ytics (0.5, 1, 2, 5, 10, 20, 50, 100) nomirror
set border 3
set key top left Left reverse
plot [1e5:1e8] [0.5:130] \
  $measured with linespoints pt 7 lw 2 lc "#1f5fa8" title "Measured, 10M entries", \
  $measured using 1:2:(sprintf("%.1f s", $2)) with labels offset -1.5,1 notitle, \
  $hours with points pt 5 lc "#1f5fa8" title "Measured, 20M entries", \
  $hours using 1:2:(sprintf("%.0f s, %s", $2, strcol(3))) with labels right offset -1,0 notitle, \
  $targets with points pt 8 ps 1.2 lw 2 lc "#b3541e" title "Target, 40M entries", \
  start_seconds + x * bytes_per_change / link_bytes_per_second lw 2 dt 2 lc "#555555" title "Floor at 1 Gbit/s (computed)"
