#!/bin/bash
O=/tmp/o; R=$(dirname "$(readlink -f "$0")"); i=0; rm -f /tmp/r.*
c() { ( echo "$* $(env ${4:+RANKCAST_ENGINE=$4} taskset -c $i-$((i+3)) python3 -B $R/../scripts/costs.py $1 $O/$2 $O/$3 --pairs 2 2>&1 | sed 's/ *new.old//; s/ | us \([0-9]*\).*/(\1)/; s/^on .*most//; s/by repair.* of//; s/^\(...\)[a-z]*/\1/' | tr '\n' ' ' | cut -c1-200)" >/tmp/r.$i ) & i=$((i+4)); }
u() { ( for x in "100 1" "480 16"; do echo "up $* $x $(taskset -c $i-$((i+3)) python3 -B $R/up.py $O/$1 $O/$2 $x 2>&1 | tail -1)"; done >/tmp/r.$i ) & i=$((i+4)); }
if [ "$(basename $PWD)" = start ]; then
  for m in full lone; do for v in B C D; do c $m A $v; done; done; c hops A D; c full A D avx2
else
  u A D; u An Dn; u A B; c full B D; c lone B D; c full B C; c lone B C; c lone A A
fi
wait; cat /tmp/r.*; [ "$(basename $PWD)" = start ] || { tr '\n' ' ' <$O/times; size $O/{A,B,C,D,An,Dn} | awk '{printf "%s ", $1}'; grep -m1 "model name" /proc/cpuinfo; }
